# Use one job per cluster, whose name starts with `rushkv`, for all its servers, managers and proxies.
global:
  scrape_interval: 10s
  evaluation_interval: 10s
rule_files:
  - alerts.yml
scrape_configs:
  - job_name: rushkv
    static_configs:
      # The `metrics-listen` address of each process.
      - targets:
          - server-1.example.com:7600
          - manager-1.example.com:7909
