# python-sender

## Results
