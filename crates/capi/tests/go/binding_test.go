// The published Go binding against a running cluster.
package binding

import (
	"bytes"
	"encoding/binary"
	"errors"
	"runtime"
	"sync"
	"testing"

	"github.com/apple/foundationdb/bindings/go/src/fdb"
	"github.com/apple/foundationdb/bindings/go/src/fdb/directory"
	"github.com/apple/foundationdb/bindings/go/src/fdb/subspace"
	"github.com/apple/foundationdb/bindings/go/src/fdb/tuple"
)

func open(t *testing.T) (fdb.Database, subspace.Subspace) {
	fdb.MustAPIVersion(730)
	db := fdb.MustOpenDefault()
	return db, must(directory.Create(db, []string{"go", t.Name()}, nil))
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func run(db fdb.Database, body func(fdb.Transaction)) {
	must(db.Transact(func(tr fdb.Transaction) (any, error) { body(tr); return nil, nil }))
}

func expect[T comparable](t *testing.T, expected, actual T) {
	t.Helper()
	if expected != actual {
		t.Fatalf("expected %v, got %v", expected, actual)
	}
}

func code(err error) int {
	var failure fdb.Error
	errors.As(err, &failure)
	return failure.Code
}

func encode(n uint64) []byte { return binary.LittleEndian.AppendUint64(nil, n) }

func TestRanges(t *testing.T) {
	db, space := open(t)
	run(db, func(tr fdb.Transaction) {
		for i := 0; i < 2000; i++ {
			tr.Set(space.Sub(i), make([]byte, i%300))
		}
	})
	run(db, func(tr fdb.Transaction) {
		tr.Clear(space.Sub(1999))
		expect(t, 1999, len(tr.GetRange(space, fdb.RangeOptions{}).GetSliceOrPanic()))
		next := int64(1998)
		for rows := tr.GetRange(space, fdb.RangeOptions{Limit: 500, Reverse: true}).Iterator(); rows.Advance(); next-- {
			row := rows.MustGet()
			expect(t, next, must(space.Unpack(row.Key))[0].(int64))
			expect(t, int(next%300), len(row.Value))
		}
		expect(t, 1498, next)
	})
}

func TestConcurrentIncrements(t *testing.T) {
	db, space := open(t)
	read, atomic := space.Sub("read"), space.Sub("atomic")
	run(db, func(tr fdb.Transaction) { tr.Set(read, encode(0)) })
	var group sync.WaitGroup
	for i := 0; i < 30; i++ {
		group.Add(1)
		go func() {
			defer group.Done()
			run(db, func(tr fdb.Transaction) {
				tr.Set(read, encode(binary.LittleEndian.Uint64(tr.Get(read).MustGet())+1))
				tr.Add(atomic, encode(1))
			})
			runtime.GC() // Finalizers destroy futures and transactions from another thread.
		}()
	}
	group.Wait()
	run(db, func(tr fdb.Transaction) {
		expect(t, 30, binary.LittleEndian.Uint64(tr.Get(read).MustGet()))
		expect(t, 30, binary.LittleEndian.Uint64(tr.Get(atomic).MustGet()))
	})
}

func TestConflict(t *testing.T) {
	db, key := open(t)
	loser := must(db.CreateTransaction())
	loser.Get(key).MustGet()
	run(db, func(tr fdb.Transaction) { tr.Set(key, []byte("winner")) })
	loser.Set(key, []byte("loser"))
	expect(t, 1020, code(loser.Commit().Get()))
	expect(t, nil, loser.OnError(fdb.Error{Code: 1020}).Get())
	expect(t, "winner", string(loser.Get(key).MustGet()))
}

func TestVersionstamp(t *testing.T) {
	db, space := open(t)
	var stamp fdb.FutureKey
	run(db, func(tr fdb.Transaction) {
		tr.SetVersionstampedKey(must(space.PackWithVersionstamp(tuple.Tuple{tuple.IncompleteVersionstamp(0)})), nil)
		stamp = tr.GetVersionstamp()
	})
	run(db, func(tr fdb.Transaction) {
		key := tr.GetRange(space, fdb.RangeOptions{}).GetSliceOrPanic()[0].Key
		expect(t, true, bytes.Contains(key, stamp.MustGet()))
	})
}

func TestWatch(t *testing.T) {
	db, key := open(t)
	var kept, cancelled fdb.FutureNil
	run(db, func(tr fdb.Transaction) { kept, cancelled = tr.Watch(key), tr.Watch(key) })
	cancelled.Cancel()
	expect(t, 1101, code(cancelled.Get()))
	expect(t, false, kept.IsReady())
	run(db, func(tr fdb.Transaction) { tr.Set(key, nil) })
	expect(t, nil, kept.Get())
}

func TestBoundaryKeys(t *testing.T) {
	db, _ := open(t)
	boundaries := must(db.LocalityGetBoundaryKeys(fdb.KeyRange{Begin: fdb.Key(""), End: fdb.Key("\xff")}, 0, 0))
	expect(t, "", string(boundaries[0]))
}
