# Five rules for overload
