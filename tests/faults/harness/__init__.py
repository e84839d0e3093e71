"""What the fault scripts share. `../README.md` lists the modules."""
