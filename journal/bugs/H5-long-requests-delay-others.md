# Long work delayed other requests

- **Found by** testers (models).
- **Symptom:** a pipeline of long reads or scripts through the proxy became one job that never finished. Sixteen long requests stopped all
  loads. With both backups frozen, held writes blocked long reads.
- **Cause:** a batch always had spare work in a job. Long requests shared the read lane. The queue of long requests waited for every held
  request.
- **Fix:** a batch ends at the limits of the event loop in a job too. All long requests use the lane of scripts. Held writes hold back only
  long writes.
- **Tests:** `batch_in_a_job_avoids_the_read_lane_and_ends_after_its_first_long_step`,
  `long_read_passes_writes_that_wait_for_frozen_backups`.
- **Cost:** long requests now run at the lower priority of scripts, and a pipeline of them takes one round trip each.
