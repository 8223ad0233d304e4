# Overload, measured again

The measurements for this page are being written up.
