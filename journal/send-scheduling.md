# Receiving between sends

The packet thread makes three sends and then receives again.
