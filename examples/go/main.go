// Moves money between two accounts. See ../README.md for how to run it.
package main

import (
	"fmt"

	"github.com/apple/foundationdb/bindings/go/src/fdb"
	"github.com/apple/foundationdb/bindings/go/src/fdb/directory"
	"github.com/apple/foundationdb/bindings/go/src/fdb/tuple"
)

func main() {
	fdb.MustAPIVersion(730)
	db := fdb.MustOpenDefault() // The cluster file named by FDB_CLUSTER_FILE.
	accounts := must(directory.CreateOrOpen(db, []string{"examples", "accounts"}, nil))

	balance := func(tr fdb.Transaction, name string) int64 {
		return must(tuple.Unpack(tr.Get(accounts.Sub(name)).MustGet()))[0].(int64)
	}
	setBalance := func(tr fdb.Transaction, name string, amount int64) {
		tr.Set(accounts.Sub(name), tuple.Tuple{amount}.Pack())
	}

	must(db.Transact(func(tr fdb.Transaction) (any, error) {
		setBalance(tr, "ada", 100)
		setBalance(tr, "bob", 0)
		return nil, nil
	}))
	must(db.Transact(func(tr fdb.Transaction) (any, error) {
		setBalance(tr, "ada", balance(tr, "ada")-30)
		setBalance(tr, "bob", balance(tr, "bob")+30)
		return nil, nil
	}))
	fmt.Println(must(db.Transact(func(tr fdb.Transaction) (any, error) {
		return fmt.Sprintf("ada has %d, bob has %d", balance(tr, "ada"), balance(tr, "bob")), nil
	})))
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
