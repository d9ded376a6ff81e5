# snapshot-rate-help-differs

**As it stands:** fixed. `backup start --help` said that a snapshot is paced for half a day. It now says nine hours, as the code and the guide do.
