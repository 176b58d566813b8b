# Packs
