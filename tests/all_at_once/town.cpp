#include "town.hpp"

TANDEM_MODULE(types) {
    town::define(types);
}
