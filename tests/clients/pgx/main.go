// pgx: inferred parameter types, binary results, batches and binary COPY.
package main

import (
	"context"
	"errors"
	"log"
	"os"
	"reflect"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

type Order struct {
	ID     int64
	Seats  []int32
	Total  float64
	Placed time.Time
	Extras map[string]any
}

func must[T any](value T, err error) T {
	expect(err, nil)
	return value
}

func expect(got, want any) {
	if !reflect.DeepEqual(got, want) {
		log.Panicf("got %v, want %v", got, want)
	}
}

func main() {
	ctx := context.Background()
	db := must(pgx.Connect(ctx, os.Getenv("DATABASE_URL")))
	defer db.Close(ctx)
	expect(db.Ping(ctx), nil)
	must(db.Exec(ctx, `DROP SCHEMA IF EXISTS pgx CASCADE; CREATE SCHEMA pgx; SET search_path = pgx;
		CREATE TABLE orders (id bigint PRIMARY KEY, seats int[], total numeric(8, 2) CHECK (total > 0),
		                     placed timestamptz, extras jsonb)`))

	order := Order{7, []int32{11, 12}, 99.5, time.Unix(1900000000, 5000), map[string]any{"parking": true}}
	copied := must(db.CopyFrom(ctx, pgx.Identifier{"orders"}, []string{"id", "seats", "total", "placed", "extras"},
		pgx.CopyFromSlice(5000, func(id int) ([]any, error) {
			return []any{id, order.Seats, order.Total, order.Placed, order.Extras}, nil
		})))
	expect(copied, int64(5000))

	rows := must(db.Query(ctx, "SELECT * FROM orders WHERE id = ANY($1) ORDER BY id LIMIT $2 OFFSET $3", []int64{9, 7, 3}, 1, 1))
	expect(must(pgx.CollectRows(rows, pgx.RowToStructByPos[Order])), []Order{order})

	// The batch is one transaction, so the first update goes when the second fails.
	batch := &pgx.Batch{}
	batch.Queue("UPDATE orders SET total = total - $1 WHERE id = $2", 50, 1)
	batch.Queue("UPDATE orders SET total = total - $1 WHERE id = $2", 500, 2)
	var refusal *pgconn.PgError
	expect(errors.As(db.SendBatch(ctx, batch).Close(), &refusal), true)
	expect(refusal.Code+" "+refusal.ConstraintName, "23514 orders_total_check")

	expect(pgx.BeginTxFunc(ctx, db, pgx.TxOptions{IsoLevel: pgx.Serializable}, func(tx pgx.Tx) error {
		expect(must(tx.Exec(ctx, "DELETE FROM orders WHERE id >= $1 AND extras @> $2", 2, order.Extras)).RowsAffected(), int64(4998))
		return nil
	}), nil)
	var total float64
	expect(db.QueryRow(ctx, "SELECT sum(total) FROM orders").Scan(&total), nil)
	expect(total, 199.0)
}
