tandem_add_module(switching switching.cpp)
