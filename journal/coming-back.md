# Coming back: missed blocks in one pass, and not a heal
