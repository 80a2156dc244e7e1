# Spare connections
