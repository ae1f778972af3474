# Hundreds of simultaneous starts overload the first shard

400 replicas that started in the same second made their first emulator, with three cores, miss requests' deadlines. Several replicas did not become ready, and at least one exited with `cannot write peer-keys/...: no response within 3000 ms`. Spread over 45 s, all 400 started.
1,000 replicas over 70 s failed in the same way, on the start-up probe. A supervisor would restart them; the benchmark does not.

The likely cause is that each joiner reads every member's object and peer key, all of which are in the first shard, so the requests grow with the square of the fleet. They were not counted. Amazon S3 allows 5,500 reads a second for one prefix.
Nothing is lost, and a rolling deploy is not affected. There is no test.
