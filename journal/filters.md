# Filters, weights and the mean
