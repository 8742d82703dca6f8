# Sealing a module's memory

## The problem

The check of symbols passed modules that gave wrong answers with no fault and no alert. With `static const per_pulse = 10 * ratio`
in a handler, every meter on a node used the first meter's ratio. A counter behind a const pointer, or in a `mutable` member, did
the same. All three copies run the same processes in the same order until one reloads, so their digests agree.
Against 0.4.0, each of the eight ways in `tests/isolation` ran without parking.

## Memory that a global reaches

| Option | Verdict |
|---|---|
| Refuse const globals whose type holds a pointer or a `mutable` | Reasoned. Every `std::string` holds one |
| Hash the module's memory after each event | Reasoned. It costs each event the size of the tables, against 40 ns for the event |
| Make it read-only, and park on the first write | Reasoned. Copying a const `shared_ptr`, `regex` or `locale` writes a count and takes it back, and musl's `lgamma` writes `signgam`. Stored logs of such programs would no longer replay |
| **Make it read-only, let a write through, and compare that page when the event ends** | Chosen |

An event that writes nothing pays one test of a null pointer as it begins and ends. One that writes and undoes it paid 10 µs for a page,
on a shared 32-core virtual machine at a load of 17.

The heap is the hard part, because a const map's nodes lie among everybody else's. The program therefore defines `malloc`, and while a module
loads it serves from pages of that module's own. Replacing only `operator new` would miss Eigen and C libraries, and patching the module's
imports comes too late, since `dlopen` runs the constructors. The C library and the loader are left out by their return address, as they
go on writing to what they allocate. Under AddressSanitizer the program leaves `malloc` alone, so only the variables are sealed there.

Every allocation of the program now takes a test and a jump more. A `new` and `delete` took 7.8 ns without it, and 12.2 ns with a first
version that made nested calls. The version that only jumps could not be told apart on that busy machine: 13.5 to 20.2 ns against 8.5 to 16.9.

A wrong guess: that the standard library never leaves a change in a const object. The first test with a const `std::locale` parked,
because a locale fills its caches on first use. The two functions that do so are wrapped, and their writes accepted.

## A function's statics

These are written after loading by design, and `std::regex`, Boost and Eigen all have some. The node wraps `__cxa_guard_acquire`, and lets
the initialiser write. What remains is to tell a constant from a captured value.

| Option | Verdict |
|---|---|
| Initialise it again in every event | Reasoned. It gives right answers, but builds a table or a regex for each message, and silently changes what `static` means |
| Initialise it again, and park if it differs | Reasoned. Who came first differs between copies, so they would park different processes |
| Follow the data through the machine code | Reasoned. The address of a local looks the same whether it was filled before the guard or after |
| **Refuse it unless its function has no parameters, or it was initialised while loading** | Chosen. With all else sealed, such a function has nothing to capture |

The first version let an initialiser write to all of the module's variables, so `static const int first = ++counter.count` passed. The node now finds each static's own
bytes from its guard's symbol, and accepts only writes to those.

The price is that a true constant inside a handler is refused too, with the cure in the message. The statics of `std`, Boost and Eigen are trusted.

Refusing what 0.4.0 accepted would have locked a cluster out of its own log, because every load ran the check. Now it runs once, when a module
enters the cluster.

## What is left

An initialiser that throws parks its
process even if the handler catches the exception, which lies in sealed memory. `tandem replay` and the test kit do not seal.
