# Proving a root source's answers
