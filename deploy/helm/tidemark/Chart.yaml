apiVersion: v2
name: tidemark
description: A remote state store for stream processing jobs
version: 0.1.0
appVersion: 0.1.0
