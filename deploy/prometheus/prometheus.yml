# The alert rules rely on these job names.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: meshgate-api
    static_configs:
      - targets: ["10.0.0.1:9703", "10.0.0.2:9703", "10.0.0.3:9703"]
  # The API servers list every other process, with its job: meshgate-store, -relay, -host, -proxy, -web or -gateway.
  - job_name: meshgate
    http_sd_configs:
      - url: http://10.0.0.1:9703/targets
      - url: http://10.0.0.2:9703/targets
      - url: http://10.0.0.3:9703/targets
      # These list the store's members and the relays even while the store is down.
      - url: http://10.0.0.1:9703/targets/control
      - url: http://10.0.0.2:9703/targets/control
      - url: http://10.0.0.3:9703/targets/control
