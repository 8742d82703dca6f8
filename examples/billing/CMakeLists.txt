tandem_add_module(billing billing.cpp)
