tandem_library(node tandem_runtime tandem_pipe ${CMAKE_DL_LIBS})
