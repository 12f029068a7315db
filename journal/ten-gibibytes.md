# An actor of 10 GiB

<!-- topic: Speed -->

`test/e2e/huge_actor_test.go` takes one actor through each operation, and checks each process's memory and a neighbour's writes meanwhile.
