# tenant-map-has-holes

**As it stands:** fixed. While a tenant's rights changed, its list of shards could have a hole or an overlap, so an estimate left a part out.

**Found by** the simulator: at 252a0406, seeds 1799492175890376, 730106201, 730107653, 730113488, 730115706 and 730116892 fail with "a tenant has reached beyond its area".

**Cause.** A tenant gets a map that is cut to its rights. A listing joins the replies to two scans, which two nodes may answer under different rights. The part that fell into the hole was never asked for, so it was neither counted nor denied. No key leaked.

**Fix.** A listing takes only the rows that join, and asks again from there. With only the fixes of its failing seeds, 252a0406 passes all six.

**Test.** `a_tenants_map_has_no_hole_or_overlap_while_its_rights_change`.
