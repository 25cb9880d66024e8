apiVersion: v2
name: gridline
description: Standing percentile queries over live vehicle speeds, with guaranteed bounds.
version: 0.1.0
