# many-connections

## Results
