name: CI

on:
  push:
    branches: [main]
  pull_request:
  # New advisories come out whether or not anything has changed here.
  schedule:
    - cron: "0 5 * * 1"

permissions:
  contents: read

concurrency:
  group: ${{ github.workflow }}-${{ github.ref }}
  cancel-in-progress: true

jobs:
  test:
    runs-on: ubuntu-24.04
    timeout-minutes: 150
    steps:
      - uses: actions/checkout@v4
        # Tests of upgrades build earlier releases from the history.
        with: {fetch-depth: 0}
      - name: Make room for the build
        run: sudo rm -rf /usr/local/lib/android /usr/share/dotnet
      - name: Let the fault test make namespaces of its own
        run: sudo sysctl kernel.apparmor_restrict_unprivileged_userns=0
      - uses: Swatinem/rust-cache@v2
      - run: make test
      - run: make test-losses

  audit:
    runs-on: ubuntu-24.04
    timeout-minutes: 30
    steps:
      - uses: actions/checkout@v4
      - run: make audit

  deploy:
    runs-on: ubuntu-24.04
    timeout-minutes: 90
    steps:
      - uses: actions/checkout@v4
      - run: docker build --file deploy/Dockerfile --tag ledgerline .
      - run: docker run --rm ledgerline demo --seconds 4
      - name: Check the chart
        run: |
          docker run --rm ledgerline plan test-release-{0..2}.test-release,cores=4 --gateways 3 > cluster.toml
          helm lint --strict deploy/helm/ledgerline --set-file clusterFile=cluster.toml
          helm template test-release deploy/helm/ledgerline --set-file clusterFile=cluster.toml
