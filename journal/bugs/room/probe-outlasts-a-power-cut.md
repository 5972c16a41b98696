# A power cut can leave the probe for room in the folder

Open. A sweep of the simulator found it, in seed 840007785. Release 0.3.0 has the same probe. The seed has passed since `71b23ab3`, which does not touch the probe.

**How it shows.** A node waits for room to heal, finds the room, and loses power. After the restart its folder has 879,540 bytes where 793,879 are allowed. 484,058 of them are in `state/PROBE`.

**Cause.** The node tests for room by creating that file, unlinking it, and then allocating the bytes, so that a kill leaves nothing. It does not sync the folder between the last two steps.
A power cut can so keep the name and the bytes, and lose the unlinking. Only the next probe removes the file.

**Who is affected.** A node that loses power just after it has tested for room, on a file system that reorders changes as the simulated one does. It was not tried on a real one.
The file has no data, and goes when the disk is next full, so it never keeps the node from going on. It can be deleted by hand.

**Fix.** None was tried. The node should remove the file when it starts. That adds a call to the disk at each start, which moves the faults of the simulator's seeds.

**Test.** `known_issue_a_power_cut_while_a_node_probes_for_room_leaves_no_probe_in_its_folder`, in `testing/simulator/tests/supervisor.rs`.
