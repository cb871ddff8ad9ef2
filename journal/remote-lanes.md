# Lanes between hosts
