// Switches for one trial. Not for the product.
#pragma once
#include <cstdlib>
#define XS(name, usual) ([] { static const long v = std::getenv("X_" #name) ? std::atol(std::getenv("X_" #name)) : usual; return v; }())
