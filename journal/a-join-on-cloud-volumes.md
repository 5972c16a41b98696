# A join on cloud volumes
