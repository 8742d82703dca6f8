#include "bank.hpp"

TANDEM_MODULE(types) {
    bank::define(types);
}
