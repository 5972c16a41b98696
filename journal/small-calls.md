# Small calls wait for the disk together
