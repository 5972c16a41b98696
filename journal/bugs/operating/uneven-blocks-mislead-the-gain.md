# Uneven blocks mislead the rule for "not gaining"

Open, with no test. A tester of that rule showed both cases on real nodes, and no fix has been tried.

- One block of 7.2 MB arrived at 1.2 Mbit/s, on a chain of empty blocks every second. For its last 15 s the node said that it was stuck, and then it was synced. `monitor/gain.rs` counts state that arrives, but not chunks. This alarm is new.
- A chain of 1.6 Mbit/s had 3 MB in every fifteenth block. On 1 Mbit/s the root's age grew to 69 s, and only 18 of 160 statuses said stuck. The small blocks after each large one probably count as a gain.
