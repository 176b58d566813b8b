# The alert rules rely on these job names.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: meshgate-store
    static_configs:
      - targets: ["10.0.0.1:9701", "10.0.0.2:9701", "10.0.0.3:9701"]
  - job_name: meshgate-relay
    static_configs:
      - targets: ["10.0.0.1:9702", "10.0.0.2:9702", "10.0.0.3:9702"]
  - job_name: meshgate-api
    static_configs:
      - targets: ["10.0.0.1:9703", "10.0.0.2:9703", "10.0.0.3:9703"]
  - job_name: meshgate-host
    static_configs:
      - targets: ["10.0.1.1:9704", "10.0.1.2:9704"]
  - job_name: meshgate-proxy
    static_configs:
      - targets: ["10.0.1.1:9706", "10.0.1.2:9706"]
  - job_name: meshgate-gateway
    static_configs:
      - targets: ["10.0.2.1:9705", "10.0.2.2:9705"]
