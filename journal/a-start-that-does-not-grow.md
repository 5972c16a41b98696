# A start after a crash does not grow with the state
