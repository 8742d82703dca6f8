# A service's secret headers lay on every disk in the clear

- **Found by** a model that checked the limits which the manual admits.
- **How it showed.** All five data folders had the secret, also after `tandem service remove`. So did etcd.
- **Cause.** The headers are part of the map.
- **Fix.** From protocol 10 the gateway seals each line with AES-256-GCM before the map has it, and opens it for each call (`gateway/service_secrets.hpp`). The key comes from `sealing_key` in the boxes' configurations, the service's name and its URL.
  Headers that were set earlier are sealed just after the upgrade.
- **Rejected.** The admin token was the only secret that all boxes share, but the manual has operators change it, which would stop their services. So a new cluster gets a key of its own.
  Boxes' private keys differ, and `rotate` replaces them. Writing the new key into an earlier cluster's files would keep 0.6.0 from reading them.
- **Cost.** A cluster from before has no `sealing_key`, and uses its admin token. That [went wrong at first](sealing-with-unequal-tokens.md) where tokens differed or changed.
- **Still so.** A secret that was set before the upgrade may stay in etcd's files and on removed boxes. Replace it at the service.
- **Tests.** `ServiceSecrets.*` and `SealedHeaders.*`.
