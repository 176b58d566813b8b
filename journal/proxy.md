# Metadata and DNS
