# one-quota

## Results
