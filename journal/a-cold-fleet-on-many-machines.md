# A cold fleet on many machines

## The question

Every run on many machines has had young stores that fit in memory, and every cold run has had 3.6 GB of state on one machine, where 16 cores carry six volumes.
Do several joiners stay near their volumes' limit with 200 million leaves on aged stores, a tenth of that in memory, and faults at the peak? Do their servers stay within two roots?

One machine cannot answer that: eight such joiners alone write 90 GB, and 24 volumes need more processor time than it has. Twenty-five machines can: one for the chain, 16 for the servers and the gang, and one for each joiner.
