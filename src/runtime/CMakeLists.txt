tandem_library(runtime tandem_protocol tandem_module Boost::json)
