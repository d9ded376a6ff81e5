"""The wheel as a whole."""

import ast
import importlib.metadata
from pathlib import Path

import ledgerline as ll
from common import Case, db, next_line


class Package(Case):
    def test_foundationdbs_binding_reaches_the_cluster_with_no_variable(self) -> None:
        child = self.spawn(
            "import fdb, fdb.tuple\n"
            "fdb.api_version(730)\n"
            "value = (None, -7, 2**63, 1.5, True, b'\\0', 'é', uuid.UUID(int=5), (None, ('a',)))\n"
            "fdb.open(os.environ['LEDGERLINE_CLUSTER'])[name.encode()] = fdb.tuple.pack(value)\n"
            "print(ll.pack(value) == fdb.tuple.pack(value) and ll.unpack(ll.pack(value)) == value)"
        )
        self.assertEqual((next_line(child), child.wait()), ("True", 0))
        self.assertEqual(ll.unpack(db.run(ll.Transaction.get, self.key))[:3], (None, -7, 2**63))

    def test_it_has_the_releases_number(self) -> None:
        self.assertEqual(importlib.metadata.version("ledgerline"), ll.__version__)

    def test_the_stub_has_the_native_modules_methods(self) -> None:
        stub = ast.parse(Path(ll.__file__).with_name("_native.pyi").read_text())
        classes = [it for it in stub.body if isinstance(it, ast.ClassDef) and it.name[0] != "_"]
        self.assertGreater(len(classes), 10)
        for declared in classes:
            names = {it.name for it in declared.body if isinstance(it, ast.FunctionDef) and it.name[0] != "_"}
            self.assertEqual(names, {it for it in dir(getattr(ll._native, declared.name)) if it[0] != "_"})

    def test_what_is_no_tuple_is_refused(self) -> None:
        deep = ()
        for _ in range(10_000):
            deep = (deep,)
        for error, items in [(TypeError, ([1],)), (TypeError, "a"), (OverflowError, (2**200,)), (ValueError, deep)]:
            self.assertRaises(error, ll.pack, items)
        for packed in [b"\x02a", b"\xfe", b"\x02\xff\x00", b"\x30", b"\x1d\xff", b"\x05" * 100_000]:
            self.assertRaises(ValueError, ll.unpack, packed)
        self.assertEqual(ll.unpack(b""), ())
