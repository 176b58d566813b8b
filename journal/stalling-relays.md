# Relays that stall
