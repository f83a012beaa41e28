// usage: go run . URL...
//
// Migrates River into an empty database. Eight clients then insert jobs, each in the transaction that sells its ticket,
// and work them off. Some transactions roll back, some jobs fail once, and all clients insert the same unique jobs.
// It fails on any logged error, and unless each committed job takes effect exactly once.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/riverqueue/river"
	"github.com/riverqueue/river/riverdriver/riverpgxv5"
	"github.com/riverqueue/river/rivermigrate"
)

const clients, sales, uniqueJobs = 8, 100, 10

var ctx = context.Background()

type delivery struct {
	Ticket int `json:"ticket"`
}

func (delivery) Kind() string { return "delivery" }

type courier struct {
	river.WorkerDefaults[delivery]
	pool *pgxpool.Pool
}

func (*courier) NextRetry(*river.Job[delivery]) time.Time {
	return time.Now().Add(100 * time.Millisecond)
}

func (c *courier) Work(ctx context.Context, job *river.Job[delivery]) error {
	if job.Args.Ticket%10 == 1 && job.Attempt == 1 {
		return errors.New("nobody was in")
	}
	check(pgx.BeginFunc(ctx, c.pool, func(tx pgx.Tx) error {
		must(tx.Exec(ctx, "INSERT INTO delivered VALUES ($1)", job.Args.Ticket))
		_, err := river.JobCompleteTx[*riverpgxv5.Driver](ctx, tx, job)
		return err
	}))
	return nil
}

// River logs many failures and carries on.
type errorLog struct{ lines atomic.Int64 }

func (l *errorLog) Write(line []byte) (int, error) {
	l.lines.Add(1)
	return os.Stderr.Write(line)
}

func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func sell(client *river.Client[pgx.Tx], pool *pgxpool.Pool, number int) {
	for ticket := number * sales; ticket < (number+1)*sales; ticket++ {
		tx := must(pool.Begin(ctx))
		must(tx.Exec(ctx, "INSERT INTO sold VALUES ($1)", ticket))
		must(client.InsertTx(ctx, tx, delivery{ticket}, nil))
		if ticket%20 == 0 {
			check(tx.Rollback(ctx))
		} else {
			check(tx.Commit(ctx))
		}
		unique := &river.InsertOpts{UniqueOpts: river.UniqueOpts{ByArgs: true}}
		must(client.Insert(ctx, delivery{-1 - ticket%uniqueJobs}, unique))
	}
}

func main() {
	urls, logged := os.Args[1:], &errorLog{}
	logger := slog.New(slog.NewTextHandler(logged, &slog.HandlerOptions{Level: slog.LevelError}))
	first := must(pgxpool.New(ctx, urls[0]))
	count := func(rows string) (count int) {
		check(first.QueryRow(ctx, "SELECT count(*) FROM "+rows).Scan(&count))
		return count
	}
	migrator := must(rivermigrate.New(riverpgxv5.New(first), &rivermigrate.Config{Logger: logger}))
	must(migrator.Migrate(ctx, rivermigrate.DirectionUp, nil))
	must(first.Exec(ctx, "CREATE TABLE sold (ticket int PRIMARY KEY); CREATE TABLE delivered (ticket int PRIMARY KEY)"))

	var sellers sync.WaitGroup
	var running []*river.Client[pgx.Tx]
	began := time.Now()
	for number := range clients {
		pool, workers := must(pgxpool.New(ctx, urls[number%len(urls)]+"?pool_max_conns=8")), river.NewWorkers()
		river.AddWorker(workers, &courier{pool: pool})
		queues := map[string]river.QueueConfig{river.QueueDefault: {MaxWorkers: 4}}
		client := must(river.NewClient(riverpgxv5.New(pool), &river.Config{Logger: logger, Queues: queues, Workers: workers}))
		check(client.Start(ctx))
		running = append(running, client)
		sellers.Go(func() { sell(client, pool, number) })
	}
	sellers.Wait()
	for count("river_job WHERE state <> 'completed'") > 0 && time.Since(began) < 10*time.Minute {
		time.Sleep(100 * time.Millisecond)
	}
	seconds, loggedErrors := time.Since(began).Seconds(), logged.lines.Load()
	for _, client := range running {
		check(client.Stop(ctx))
	}
	completed, expected := count("river_job WHERE state = 'completed'"), clients*sales*19/20+uniqueJobs
	fmt.Printf("river: %.0f jobs a second\n", float64(completed)/seconds)
	if delivered := count("delivered"); completed != expected || delivered != expected || loggedErrors > 0 {
		log.Fatalf("of %d jobs, %d completed and %d took effect, with %d errors", expected, completed, delivered, loggedErrors)
	}
	must(migrator.Migrate(ctx, rivermigrate.DirectionDown, &rivermigrate.MigrateOpts{TargetVersion: -1}))
}
