tandem_test(replay runtime_rig tandem_replay)
