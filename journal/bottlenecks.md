# Bottlenecks
