"""usage: work.py URL...

Has MLflow create its schema in an empty database. Eight clients then record runs in one experiment, all report a metric to one
shared run, and each registers versions of a model. Fails on any error, and if a search does not find all that was recorded.
"""
import logging
import os
import sys
import tempfile
from collections import Counter

os.environ["MLFLOW_DISABLE_TELEMETRY"] = "true"

from clients import CLIENTS, LoggedErrors, run_clients
from mlflow import MlflowClient
from mlflow.entities import Metric, Param

RUNS = 10
STEPS = 20


def connect(url):
    logging.disable(logging.INFO)
    url = url.replace("postgresql:", "postgresql+psycopg2:")
    return MlflowClient(url, url)


def scientist(await_start, number, url, experiment, shared_run):
    client, errors = connect(url), LoggedErrors()
    model = client.create_registered_model(f"demand-{number}").name
    await_start()
    for attempt in range(RUNS):
        run = client.create_run(experiment, tags={"scientist": str(number)}).info.run_id
        losses = [Metric("loss", 1 / (step + 1 + attempt), step, step) for step in range(STEPS)]
        client.log_batch(run, losses, [Param("depth", str(attempt))])
        client.log_metric(shared_run, "progress", attempt, step=attempt * CLIENTS + number)
        client.set_terminated(run)
        version = client.create_model_version(model, f"runs:/{run}/model", run).version
        client.set_registered_model_alias(model, "newest", version)
        found = client.search_runs([experiment], f"tags.scientist = '{number}'", order_by=["metrics.loss"])
        assert len(found) == attempt + 1 and found[0].info.run_id == run, "a search missed a run"
    return Counter(runs=RUNS) + errors.seen


def main(urls, directory):
    client = connect(urls[0])
    experiment = client.create_experiment("Prévision", directory)
    shared_run = client.create_run(experiment).info.run_id
    client.log_metric(shared_run, "progress", 0, step=-1)
    outcomes, seconds = run_clients(scientist, urls, experiment, shared_run)
    print(f"mlflow: {outcomes['runs'] / seconds:.1f} runs a second, {dict(outcomes)}")
    assert outcomes == Counter(runs=CLIENTS * RUNS), "there were errors"
    assert len(client.search_runs([experiment], "attributes.status = 'FINISHED'")) == CLIENTS * RUNS
    assert len(client.get_metric_history(shared_run, "progress")) == CLIENTS * RUNS + 1
    assert client.get_run(shared_run).data.metrics["progress"] == RUNS - 1, "the latest metric is not the last step's"
    assert len(client.search_model_versions()) == CLIENTS * RUNS
    assert len(client.search_experiments(filter_string="name ILIKE 'PRÉ%'")) == 1
    client.delete_experiment(experiment)
    assert not client.search_runs([experiment])


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        os.chdir(directory)
        main(sys.argv[1:], directory)
