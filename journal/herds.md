# Hosts that join
