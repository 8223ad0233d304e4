# Overload, measured again
