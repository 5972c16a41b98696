# Hundreds of real nodes in virtual time

The simulator had two real nodes, and saw none of the collapses that a hundred processes show. The comparison with those is being measured.
