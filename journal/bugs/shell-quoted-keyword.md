# shell-quoted-keyword

**As it stands:** fixed. Only a bare word is a keyword.

**How it showed.** `range "reverse"` listed everything backwards, instead of the keys from `reverse` on.

**Cause.** `escape::split` forgot quotes and escapes before `limit` and `reverse` were looked for.

**Fix.** A word remembers whether it was quoted or escaped. The shell also quotes those two keys when it prints them, so that what it shows can be typed back.

**Test.** `a_quoted_key_is_not_taken_for_a_keyword`. **Cost.** None.

**Second reader.** Tried `range "reverse"` on a real cluster, and read the other statements for keywords. Nothing was found. A *value* that is `limit` or `reverse` is now printed in quotes too.
