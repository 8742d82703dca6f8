# A copy of this folder also builds by itself, against an installed Tandem.
if(NOT COMMAND tandem_add_module)
    cmake_minimum_required(VERSION 3.25)
    project(plant LANGUAGES CXX)
    find_package(Tandem REQUIRED)
endif()

tandem_add_module(plant plant.cpp)
