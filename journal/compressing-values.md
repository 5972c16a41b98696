# A range's values are compressed while both nodes have the time
