// What the job queues of Node.js are put through. Eight workers add jobs and work them off, and every tenth job fails once.
// Fails on any other error, and on a job that did not succeed exactly once.
const assert = require("node:assert");
const { setTimeout: sleep } = require("node:timers/promises");

const [CLIENTS, JOBS, PATIENCE_MS] = [8, 50, 120_000];

// `start(url, print, fail)` starts a worker that calls `print(ticket)`, and gives its `add(ticket)` and `stop()`.
exports.exercise = async (name, start) => {
  const urls = process.argv.slice(2);
  const [printed, jammed, errors] = [[], new Set(), []];
  const print = (ticket) => {
    if (ticket % 10 === 0 && !jammed.has(ticket)) {
      jammed.add(ticket);
      throw new Error("the paper jammed");
    }
    printed.push(ticket);
  };
  const workers = [];
  for (let number = 0; number < CLIENTS; number++) {
    workers.push(await start(urls[number % urls.length], print, (error) => errors.push(String(error))));
  }
  const began = Date.now();
  await Promise.all(workers.map(async (worker, number) => {
    for (let job = 0; job < JOBS; job++) await worker.add(number * JOBS + job);
  }));
  while (printed.length < CLIENTS * JOBS && errors.length === 0 && Date.now() - began < PATIENCE_MS) await sleep(100);
  console.log(`${name}: ${Math.round((1000 * printed.length) / (Date.now() - began))} jobs a second`);
  for (const worker of workers) await worker.stop();
  assert.deepStrictEqual(errors, []);
  assert.deepStrictEqual(printed.sort((a, b) => a - b), [...Array(CLIENTS * JOBS).keys()]);
};
