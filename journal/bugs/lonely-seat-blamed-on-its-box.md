# The status said that sound boxes could not run etcd

- **Found by** a model running 400 machines.
- **How it showed.** Eight new seats were slow to reach the others, and the status said that their boxes "cannot run etcd".
- **Cause.** Any failed start counted as the box's own trouble. That also kept the box from founding an etcd for 10 s.
- **Fix.** A seat that ends because it finds no other, or that still waits for them, is no trouble of its box. The status says that etcd lacks a seat, and advises checking the links.
- **Test.** `Site.ASeatThatFindsNoOtherIsNotBlamedOnItsBox`. Its words are those that etcd 3.4.23 printed with no peer in reach. The run on 400 machines was not repeated.
