# Travel times
