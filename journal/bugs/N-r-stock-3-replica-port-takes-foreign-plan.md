# A replica port continued a scan with the plan of another scan

- **Found by** a tester (a model), with phpredis and replica reads, and without a fault: 22 of 368 scans of one primary lacked keys of that primary. Scans of all primaries were complete, because they overlap.
- **Cause:** phpredis sends each page to any member. Each server so kept plans that nobody fetched, and a cursor of another server at the same position matched one of them with a chance of 1 in 63.
- **Fix:** a replica port that stands for the whole cluster neither looks a plan up nor saves one.
- **Test:** `replica_port_does_not_continue_with_the_partitions_of_a_scan_at_the_primary_port`. **Cost:** none.
