apiVersion: v2
name: tpir
description: The nodes of one operator or of the owner of a tpir deployment
type: application
version: 0.4.0
appVersion: "0.4.0"
kubeVersion: ">=1.25.0-0"
