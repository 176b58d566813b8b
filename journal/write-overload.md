# More writes than the store can take
