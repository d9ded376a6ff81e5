apiVersion: v2
name: ledgerline
description: A distributed, ordered key-value store with strictly serializable transactions
version: 0.13.0
appVersion: 0.13.0
kubeVersion: ">=1.25.0-0"
