# stop-fails-late

**As it stands:** fixed. `backup start`, `stop` and `expire`, and `restore`, check the certificate's kind before they connect.

**Cause.** Only their last transaction needed an operator's. By then `start` had claimed its place, and `expire` had deleted.

**Test.** `a_clients_certificate_is_refused_before_anything_is_waited_for`.
