tandem_test(etcd tandem_etcd)
