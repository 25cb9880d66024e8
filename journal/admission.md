# Admission by waiting time

To be completed with the figures of the next commits.
