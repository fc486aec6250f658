# Room
