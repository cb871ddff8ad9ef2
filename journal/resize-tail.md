# The tail of a resize
