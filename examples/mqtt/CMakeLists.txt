tandem_add_module(devices devices.cpp)
