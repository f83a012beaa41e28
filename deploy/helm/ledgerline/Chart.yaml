apiVersion: v2
name: ledgerline
description: A PostgreSQL-compatible database whose reads and writes scale out. See docs/kubernetes.md.
type: application
version: 0.5.0
appVersion: 0.5.0
kubeVersion: ">=1.25.0-0"
