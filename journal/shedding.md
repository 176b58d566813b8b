# Shedding only where it shortens a queue
