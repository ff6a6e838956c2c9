// Runs BullMQ jobs through the proxy at the address in the argument. An input line starts a round, which prints `running` once
// jobs complete. After the next line it adds further jobs, checks that each ran once and was reported, and prints `done`.

import assert from 'node:assert/strict';
import { once } from 'node:events';
import { createInterface } from 'node:readline';
import { Queue, QueueEvents, Worker } from 'bullmq';

const QUEUE_NAME = '{app}';
const MIN_JOB_COUNT = 100;
const [host, port] = process.argv[2].split(':');
const options = { connection: { host, port: Number(port) } };
const queue = new Queue(QUEUE_NAME, options);
const events = new QueueEvents(QUEUE_NAME, { ...options, lastEventId: '0' });
const [executedNumbers, reportedSquares] = [[], []];
let jobCount = 0;

// Every tenth job is delayed, and every seventh fails once.
async function addJob() {
  const number = jobCount++;
  await queue.add('square', { number }, { attempts: 2, delay: number % 10 === 0 ? 20 : 0 });
}

async function processJob({ data: { number }, attemptsMade }) {
  if (number % 7 === 0 && attemptsMade === 0) throw new Error('the first attempt fails');
  executedNumbers.push(number);
  return number * number;
}

async function waitForReports(count) {
  while (reportedSquares.length < count) await once(events, 'completed');
}

events.on('completed', ({ returnvalue }) => reportedSquares.push(returnvalue));
for (let index = 0; index < 3; index++) new Worker(QUEUE_NAME, processJob, { ...options, concurrency: 4 });
const lines = createInterface({ input: process.stdin })[Symbol.asyncIterator]();
while (!(await lines.next()).done) {
  let finalJobCount = Infinity;
  const reports = waitForReports(jobCount + MIN_JOB_COUNT);
  const producer = (async () => {
    while (jobCount < finalJobCount) await addJob();
  })();
  await reports;
  console.log('running');
  await lines.next();
  finalJobCount = jobCount + MIN_JOB_COUNT;
  await producer;
  await waitForReports(jobCount);
  const numbers = Array.from({ length: jobCount }, (_, number) => number);
  const sortNumbers = (values) => values.toSorted((left, right) => left - right);
  assert.deepEqual(sortNumbers(executedNumbers), numbers);
  assert.deepEqual(sortNumbers(reportedSquares), numbers.map((number) => number * number));
  assert.equal(await queue.getCompletedCount(), jobCount);
  console.log('done');
}
process.exit(0);
