# large-commit-slow-proxy

**As it stands:** open. If the proxy's own links to all its logs carry a megabyte a second or so, commits of megabytes fail as too old for as long as that lasts, although another machine could serve them. Small commits go on.

**How it showed.** In `ledgerline-sim --progress --wide`, on about one seed in three hundred: "did not serve the largest commit within 10s", while status found no fault.

**Cause.** When every log takes a payload too slowly, the proxy gives it up without a complaint ([large-commit-narrow-network](large-commit-narrow-network.md)). It cannot tell whether its own link is narrow, or the whole network,
where each attempt would cost a recovery in vain. Probes are small, and pass. If only its links to two logs trickle, it does complain, but after five seconds, and a second such attempt makes ten.

**What a fix needs.** The proxy could report that as its own problem, since roles stay once more than two machines have had the same one. That is a new state in `status`, and up to three needless recoveries on a narrow network.
It has not been tried.

**Test.** `a_large_commit_is_served_although_all_links_of_its_proxy_trickle` is expected to fail. The wide check of progress is not in the suite because of this.
