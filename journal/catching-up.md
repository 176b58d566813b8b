# Catching up
