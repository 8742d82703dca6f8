# A deploy is checked and switched in slices
