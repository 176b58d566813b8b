# A stall is no overload
