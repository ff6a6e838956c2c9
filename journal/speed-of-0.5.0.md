# The speed of 0.5.0
