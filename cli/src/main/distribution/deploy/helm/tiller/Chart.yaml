apiVersion: v2
name: tiller
description: A replicated work queue in which every message takes effect exactly once
version: 0.5.2
