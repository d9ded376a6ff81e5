# Cold reads, and the tail with data beyond memory

## The decision

- The values that a group of gets or a scan wants are read together: neighbours on disk as one request, and up to 32 requests at once through io_uring.
- The commit stream's own reads, for atomic operations, have their own threads, and queue behind no client.
- Thousands of cold reads may wait. A client does not hedge to another replica while the first keeps answering its other requests.
- Background threads have the usual priority, and write 256 KB at a time.
