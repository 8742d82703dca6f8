tandem_library(runtime tandem_protocol tandem_module tandem_query Boost::json)
